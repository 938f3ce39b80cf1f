import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLHandshakeException;

/** A Tidewater client for Java 17 or later, on Gson. It needs only its depot's receiver, and is for one thread. */
class Tidewater {
  record Reading(Map<String, String> values, JsonElement position) {}

  private final Gson gson = new Gson();
  private final HttpClient http;
  private final String receiver;
  /** A client id and its next number, or null. */
  private String client;
  private long seq;

  /** Java checks the receiver's host, so that must be its name, a loopback address or one of its --host names. */
  Tidewater(Path credentials, String receiver) throws Exception {
    this.http = HttpClient.newBuilder().sslContext(Credentials.read(credentials)).build();
    this.receiver = receiver;
  }

  /** A current read. Keys without a command are left out. */
  Reading get(List<String> keys) throws IOException, InterruptedException {
    var answer = call("LatestService/Get", Map.of("keys", keys));
    var values = new LinkedHashMap<String, String>();
    if (answer.has("commands")) {
      for (var element : answer.getAsJsonArray("commands")) {
        var command = element.getAsJsonObject();
        values.put(command.get("key").getAsString(), new String(Base64.getDecoder().decode(command.get("data").getAsString()), UTF_8));
      }
    }
    return new Reading(values, answer.get("position"));
  }

  /**
   * Reads some keys, and commits what decide makes of them, unless one has changed meanwhile. Then it begins again.
   * Returns the first index, or 0 if decide wants no change. An empty value deletes its key.
   */
  long change(List<String> keys, UnaryOperator<Map<String, String>> decide) throws IOException, InterruptedException {
    while (true) {
      var now = get(keys);
      var commands = decide.apply(now.values()).entrySet().stream()
          .map(write -> Map.of("key", write.getKey(), "data", Base64.getEncoder().encodeToString(write.getValue().getBytes(UTF_8)))).toList();
      if (commands.isEmpty()) return 0;
      if (client == null) {
        client = call("SubmitService/Register", Map.of()).get("client").getAsString();
        seq = 1;
      }
      // Under an id and a number, a call that is repeated gets its first verdict.
      var id = client;
      client = null; // After a failure, its next number is not known.
      var answer = call("SubmitService/SubmitGroup", Map.of("client", id, "seq", seq, "commands", commands, "unchangedSince", now.position(), "check", keys));
      client = id;
      seq += commands.size();
      if (!answer.has("rejected")) return answer.get("index").getAsLong();
      Thread.sleep((long) (20 * Math.random())); // A key has changed, or the position is too old. A new read mends both.
    }
  }

  /** Makes any call of the JSON API, and repeats it through an outage. */
  JsonObject call(String method, Object body) throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(URI.create("https://" + receiver + "/tidewater.v1." + method))
        .header("content-type", "application/json").POST(HttpRequest.BodyPublishers.ofString(gson.toJson(body))).build();
    for (; ; Thread.sleep(100)) {
      HttpResponse<String> response;
      try {
        response = http.send(request, HttpResponse.BodyHandlers.ofString());
      } catch (SSLHandshakeException refused) {
        throw refused;
      } catch (IOException away) {
        continue;
      }
      if (response.statusCode() == 200) return gson.fromJson(response.body(), JsonObject.class);
      // This refuses only one attempt, so an earlier one may yet be committed. An Open must begin again with Prepare.
      var refused = response.statusCode() == 409 && method.startsWith("SubmitService/") && !method.equals("SubmitService/Open")
          && gson.fromJson(response.body(), JsonObject.class).get("code").getAsString().equals("aborted");
      if (response.statusCode() != 503 && !refused) throw new IOException(method + ": " + response.body());
    }
  }
}
