"""A real Mosquitto on loopback, and a client of it."""

import getpass
import json
import signal
import socket
import subprocess

import paho.mqtt.client as mqtt
from live_mesh import eventually, private_address


class Broker:
    """It saves its state only when it is told to, or is stopped."""

    def __init__(self, folder):
        self.folder = folder
        self.host, self.port = private_address()
        self.address = f"{self.host}:{self.port}"
        self.process = None
        self.clients = []

    def start(self, settings="allow_anonymous true"):
        (self.folder / "mosquitto.conf").write_text(
            f"user {getpass.getuser()}\npersistence true\npersistence_location {self.folder}/\nautosave_interval 0\n"
            f"listener {self.port} {self.host}\n{settings}\n")
        self.process = subprocess.Popen(["/usr/sbin/mosquitto", "-c", self.folder / "mosquitto.conf"])
        eventually(self.listens)

    def listens(self):
        assert self.process.poll() is None
        with socket.socket() as probe:
            return probe.connect_ex((self.host, self.port)) == 0

    def end(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait()

    def client(self, name="client"):
        self.clients.append(Client(self, name))
        return self.clients[-1]

    def close(self):
        for client in self.clients:
            client.close()
        if self.process:
            self.end(signal.SIGKILL)


class Client:
    """It takes every topic, in a session that the broker keeps."""

    def __init__(self, broker, name):
        self.messages = []
        subscribed = []
        self.mqtt = mqtt.Client(name, clean_session=False)
        self.mqtt.on_message = lambda _, __, message: self.messages.append(message)
        self.mqtt.on_subscribe = lambda *_: subscribed.append(True)
        self.mqtt.connect(broker.host, broker.port)
        self.mqtt.subscribe("#", qos=1)
        self.mqtt.loop_start()
        eventually(lambda: subscribed)

    def publish(self, topic, document, retain=False):
        payload = document if isinstance(document, bytes) else json.dumps(document)
        self.mqtt.publish(topic, payload, qos=1, retain=retain).wait_for_publish()

    def texts(self, topic):
        return [message.payload.decode() for message in list(self.messages) if message.topic == topic]

    def documents(self, topic):
        return [json.loads(text) for text in self.texts(topic)]

    def close(self):
        self.mqtt.disconnect()
        self.mqtt.loop_stop()
