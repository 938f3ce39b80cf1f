import java.nio.file.Path;
import java.util.Map;

/** Makes one call of Open with the example's client. */
class Open {
  public static void main(String[] args) throws Exception {
    new Tidewater(Path.of(args[0]), args[1]).call("SubmitService/Open", Map.of());
  }
}
