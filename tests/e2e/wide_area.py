"""A stand-in for the internet between two nodes: a TCP relay with a delay, outages and a NAT that forgets."""

import asyncio
import threading
import time


class WideArea:
    """Nodes dial `address`, and come out at `target`, from another port."""

    def __init__(self, target, delay_s):
        host, port = target.rsplit(":", 1)
        self.target = host, int(port)
        self.delay_s = delay_s
        self.is_out = False  # bytes wait meanwhile, as they do for TCP's retransmissions
        self.rewrite = None  # gets each piece that goes towards the target, and gives what arrives
        self.bytes_per_s = None  # each way
        self.carried = bytearray()
        self._mapping = 0
        self._loop = asyncio.new_event_loop()
        self._server = self._loop.run_until_complete(asyncio.start_server(self._serve, "127.0.0.1", 0))
        self.address = "{}:{}".format(*self._server.sockets[0].getsockname())
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def forget_connections(self):
        """As a NAT does: their bytes vanish, and neither end is told."""
        self._mapping += 1

    def close(self):
        async def end_all():
            self._server.close()
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        asyncio.run_coroutine_threadsafe(end_all(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _serve(self, near_reader, near_writer):
        far_writer = None
        try:
            far_reader, far_writer = await asyncio.open_connection(*self.target)
            await asyncio.gather(self._carry(near_reader, far_writer, True),
                                 self._carry(far_reader, near_writer, False))
        except OSError:
            pass
        finally:
            for writer in filter(None, (near_writer, far_writer)):
                writer.close()

    async def _carry(self, reader, writer, is_outward):
        mapping = self._mapping
        flying = asyncio.Queue()

        async def take():
            data = True
            while data:
                try:
                    data = await reader.read(100 if self.bytes_per_s else 65536)
                except OSError:
                    data = b""
                flying.put_nowait((time.monotonic() + self.delay_s, data))

        async def give():
            while True:
                due, data = await flying.get()
                await asyncio.sleep(due - time.monotonic())
                while self.is_out or mapping != self._mapping:
                    await asyncio.sleep(0.05)
                if not data:
                    writer.close()
                    return
                if is_outward and self.rewrite:
                    data = self.rewrite(data)
                if self.bytes_per_s:
                    await asyncio.sleep(len(data) / self.bytes_per_s)
                self.carried += data
                writer.write(data)

        await asyncio.gather(take(), give())
