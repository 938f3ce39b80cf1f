import java.io.ByteArrayInputStream;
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

/** Java cannot read a credentials file as it is. */
class Credentials {
  /** Returns the contents of the PEM blocks of one type. */
  static List<byte[]> blocks(String pem, String type) {
    return Pattern.compile("-----BEGIN " + type + "-----([^-]*)").matcher(pem).results()
        .map(block -> Base64.getMimeDecoder().decode(block.group(1))).toList();
  }

  /** Reads a credentials file: the holder's certificate and key, and then the authority's certificate. */
  static SSLContext read(Path file) throws Exception {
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
}
