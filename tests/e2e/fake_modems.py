"""KISS modems on one channel, behind pseudo-terminals and TCP. A frame comes out of the others when it has ended."""

import asyncio
import os
import threading
import tty

FRAME_END = b"\xc0"
DATA, TX_DELAY, FULL_DUPLEX = 0, 1, 5
CHECK_BYTES = 2


class Channel:
    def __init__(self, bit_rate):
        self.bit_rate = bit_rate
        self.hidden_delay_s = 0  # one that no node is told of
        self.modems = []
        self.loop = asyncio.new_event_loop()
        self.thread = threading.Thread(target=self.loop.run_forever)
        self.thread.start()

    def run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result()

    def add(self, modem):
        self.modems.append(modem)
        modem.plug_in()
        return modem

    def carry(self, sender, frame):
        length = len(frame) - 1 - frame.count(b"\xdb") + CHECK_BYTES
        delay_s = sender.settings[TX_DELAY] / 100 + 8 * length / self.bit_rate + self.hidden_delay_s
        line = FRAME_END + frame + FRAME_END
        for modem in self.modems:
            if modem is not sender or modem.echoes:
                modem.frames_given += 1
                self.loop.call_later(delay_s + len(line) * (sender.byte_time_s + modem.byte_time_s), modem.give, line)

    def close(self):
        for modem in self.modems:
            modem.unplug()
        self.loop.call_soon_threadsafe(self.loop.stop)
        self.thread.join()
        self.loop.close()


class Modem:
    """It sends nothing until it is set to full duplex, and forgets that when it is unplugged."""

    byte_time_s = 0  # on the line to its node
    echoes = False
    frames_given = 0

    def __init__(self, channel):
        self.channel = channel
        self.settings = {}
        self.unread = b""

    def plug_in(self):
        self.settings = {}
        self.channel.run(self.open())

    def unplug(self):
        self.channel.run(self.close())

    def take(self, data):
        *frames, self.unread = (self.unread + data).split(FRAME_END)
        for frame in filter(None, frames):
            if frame[0] != DATA:
                self.settings[frame[0]] = frame[-1]
            elif self.settings.get(FULL_DUPLEX):
                self.channel.carry(self, frame)


class SerialModem(Modem):
    def __init__(self, channel, path, baud=None):
        super().__init__(channel)
        self.byte_time_s = 10 / baud if baud else 0
        self.path = path
        self.address = f"kiss:{path}"
        self.ends = None

    async def open(self):
        self.ends = ours, theirs = os.openpty()
        tty.setraw(theirs)
        os.set_blocking(ours, False)
        self.path.symlink_to(os.ttyname(theirs))
        self.channel.loop.add_reader(ours, lambda: self.take(os.read(ours, 4096)))

    async def close(self):
        if self.ends:
            self.path.unlink()
            self.channel.loop.remove_reader(self.ends[0])
            for end in self.ends:
                os.close(end)
            self.ends = None

    def give(self, data):
        try:
            if self.ends:
                os.write(self.ends[0], data)
        except BlockingIOError:
            pass  # its node is off


class TcpModem(Modem, asyncio.Protocol):
    port = 0
    server = client = None

    @property
    def address(self):
        return f"kiss:127.0.0.1:{self.port}"

    async def open(self):
        self.server = await self.channel.loop.create_server(lambda: self, "127.0.0.1", self.port)
        self.port = self.server.sockets[0].getsockname()[1]

    async def close(self):
        self.server.close()
        if self.client:
            self.client.abort()

    def connection_made(self, transport):
        self.client = transport

    def data_received(self, data):
        self.take(data)

    def give(self, data):
        if self.client and not self.client.is_closing():
            self.client.write(data)
