// Usage: java Submit.java CREDENTIALS https://CORE:PORT COMMAND
// Submits one command over the JSON API, with Java 17 or later and no dependencies.
// CORE must be that core's own name or one of its --host names, since Java checks it.
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

public class Submit {
  /** Returns the contents of the PEM blocks of one type. */
  static List<byte[]> blocks(String pem, String type) {
    return Pattern.compile("-----BEGIN " + type + "-----([^-]*)").matcher(pem).results()
        .map(block -> Base64.getMimeDecoder().decode(block.group(1))).toList();
  }

  /** Reads a credentials file: the holder's certificate and key, and then the authority's certificate. */
  static SSLContext readCredentials(Path file) throws Exception {
    var pem = Files.readString(file);
    var certificates = blocks(pem, "CERTIFICATE");
    var x509 = CertificateFactory.getInstance("X.509");
    var own = x509.generateCertificate(new ByteArrayInputStream(certificates.get(0)));
    var authority = x509.generateCertificate(new ByteArrayInputStream(certificates.get(1)));
    var key = KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(blocks(pem, "PRIVATE KEY").get(0)));

    var noPassword = new char[0]; // the stores stay in memory
    var keyStore = emptyStore();
    keyStore.setKeyEntry("own", key, noPassword, new Certificate[] {own});
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(keyStore, noPassword);
    var trustStore = emptyStore();
    trustStore.setCertificateEntry("authority", authority);
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trustStore);

    var context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }

  static KeyStore emptyStore() throws Exception {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    return store;
  }

  public static void main(String[] args) throws Exception {
    if (args.length != 3) throw new IllegalArgumentException("usage: java Submit.java CREDENTIALS https://CORE:PORT COMMAND");
    if (args[2].indexOf('\uFFFD') >= 0) throw new IllegalArgumentException("Java could not decode the command; set LC_ALL=C.UTF-8");
    var client = HttpClient.newBuilder().sslContext(readCredentials(Path.of(args[0]))).build();
    var data = Base64.getEncoder().encodeToString(args[2].getBytes(StandardCharsets.UTF_8));
    var request = HttpRequest.newBuilder(URI.create(args[1] + "/tidewater.v1.SubmitService/Submit"))
        .header("content-type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString("{\"data\": \"" + data + "\"}"))
        .build();
    var response = client.send(request, HttpResponse.BodyHandlers.ofString());
    System.out.println(response.body());
    System.exit(response.statusCode() == 200 ? 0 : 1);
  }
}
