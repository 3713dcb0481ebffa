// Waits on a volatile flag that another thread sets after 20 ms: bare, and then with Thread.onSpinWait.
public class Spin {
  static volatile boolean flag;

  static long setLater() {
    flag = false;
    long start = System.nanoTime();
    new Thread(() -> {
      java.util.concurrent.locks.LockSupport.parkNanos(start + 20_000_000 - System.nanoTime());
      flag = true;
    }).start();
    return start;
  }

  public static void main(String[] arguments) {
    long start = setLater();
    while (!flag);
    System.out.println(System.nanoTime() - start);
    start = setLater();
    long rounds = 0;
    while (!flag) {
      Thread.onSpinWait();
      ++rounds;
    }
    System.out.println(System.nanoTime() - start + " " + rounds);
  }
}
