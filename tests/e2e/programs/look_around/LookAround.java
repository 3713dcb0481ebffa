import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;

/** Does what look_around.go does. */
public class LookAround {
  public static void main(String[] arguments) throws Exception {
    InetAddress found = InetAddress.getByName(arguments[0]);
    System.out.println(found.getHostAddress() + " " + InetAddress.getByAddress(found.getAddress()).getHostName());
    try {
      InetAddress.getByName("nobody");
    } catch (UnknownHostException expected) {
      System.out.println("unknown");
    }
    NetworkInterface own = NetworkInterface.getByInetAddress(InetAddress.getByName(arguments[1]));
    if (own.isUp() && own.getMTU() == 1500 && own.getHardwareAddress().length == 6 && found.isReachable(100)) {
      System.out.println(own.getName());
    }
  }
}
