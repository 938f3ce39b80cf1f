import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Usage: java Dispatch CREDENTIALS RECEIVER claim ROUTE DRIVER | rotate ROUTE... | show ROUTE... */
public class Dispatch {
  public static void main(String[] args) throws Exception {
    var tidewater = new Tidewater(Path.of(args[0]), args[1]);
    var routes = List.of(args).subList(3, args.length);
    switch (args[2]) {
      case "claim" -> { // Of all who race for a free route, one wins.
        var index = tidewater.change(List.of(args[3]), now -> now.isEmpty() ? Map.of(args[3], args[4]) : Map.of());
        System.out.println(index > 0 ? "won" : "taken");
      }
      case "rotate" -> tidewater.change(routes, now -> { // Each route gets the next one's driver, all at once.
        var next = new HashMap<String, String>();
        for (var i = 0; i < routes.size(); i++) next.put(routes.get(i), now.getOrDefault(routes.get((i + 1) % routes.size()), ""));
        return next;
      });
      case "show" -> tidewater.get(routes).values().forEach((route, driver) -> System.out.println(route + " " + driver));
      default -> throw new IllegalArgumentException("the verbs are claim, rotate and show");
    }
  }
}
