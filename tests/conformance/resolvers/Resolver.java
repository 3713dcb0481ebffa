// Java finds another guest both ways and misses a stranger. Its interface list has the guest's own.
// beside: sleep infinity
// native-wrapper: as-second-guest
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;

public class Resolver {
  static void check(boolean holds, Object what) {
    if (!holds) {
      throw new AssertionError(what);
    }
  }

  public static void main(String[] arguments) throws Exception {
    InetAddress found = InetAddress.getByName("guest0");
    check(found.getHostAddress().equals("10.0.0.1"), found);
    check(InetAddress.getByAddress(found.getAddress()).getHostName().equals("guest0"), "reverse");
    try {
      check(false, InetAddress.getByName("nobody"));
    } catch (UnknownHostException expected) {
      check(found.isReachable(5000), "reachable");
    }
    NetworkInterface own = NetworkInterface.getByInetAddress(InetAddress.getByName("10.0.0.2"));
    check(own.getName().equals("eth0") && own.isUp() && own.getMTU() == 1500, own);
    check(own.getHardwareAddress().length == 6, "hardware address");
  }
}
