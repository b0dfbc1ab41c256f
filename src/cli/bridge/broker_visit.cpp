#include "cli/bridge/broker_visit.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>

#include "cli/frame/command.h"
#include "core/base/require.h"
#include "table/text.h"

namespace emberline {
namespace {

// A connection that does nothing but answer. Throws CommandFailure as MqttClient does.
class Probe {
public:
    Probe(const Broker& broker, const Topics& topics, std::string_view id_ending)
        : topic_(topics["status"]),
          client_(loop_, broker,
                  {.client_id = topics.client_id(id_ending),
                   .on_connected = [this](bool /*resumed*/) { loop_.stop(); },
                   .on_message = [](const MqttClient::Message&) {}}) {
        client_.start();
        loop_.run();
    }

    [[nodiscard]] bool is_answered() {
        try {
            client_.unsubscribe(topic_, [this] { loop_.stop(); });
            loop_.restart();
            loop_.run();
            return true;
        } catch (const CommandFailure&) {
            return false;
        }
    }

private:
    std::string topic_;
    boost::asio::io_context loop_{1};
    MqttClient client_;
};

}  // namespace

void require_own_client_ids(const Broker& broker, const Topics& topics) {
    constexpr int trials = 3;  // a bad link may end one by chance
    for (int trial = 0; trial < trials; ++trial) {
        Probe first{broker, topics, "/visit"};
        Probe second{broker, topics, "/probe"};
        if (first.is_answered() || !second.is_answered()) {
            return;
        }
    }
    throw InputError(
        fmt::format("the broker at {} lets this user have only one connection, and the bridge needs two to "
                    "take commands. "
                    "In Mosquitto, give the bridge a listener without use_username_as_clientid",
                    to_string(broker.place)));
}

std::optional<RetainedCursor> visit_broker(const Broker& broker, const Topics& topics, Visit purpose) {
    using Retain = MqttClient::Retain;
    boost::asio::io_context loop{1};
    std::optional<RetainedCursor> held;
    bool says_online = false;
    std::optional<MqttClient> client;
    const auto leave = [&] { loop.stop(); };
    const auto judge = [&] {
        if (held && held->mesh != topics.mesh) {
            throw InputError(fmt::format(
                "at this broker, {} belongs to mesh {}, and this node is in mesh {}; give another --topic, "
                "or "
                "if that mesh has ended, clear the retained message of {}",
                printable(topics.root), printable(held->mesh), topics.mesh, printable(topics["cursor"])));
        }
        says_online ? client->publish(topics["status"], "offline", Retain::yes, leave) : leave();
    };
    // MQTT has no word for "nothing is retained", so one more request follows. To miss the cursor is safe.
    const auto on_connected = [&](bool /*resumed*/) {
        if (purpose == Visit::correct_status) {
            client->subscribe(topics["status"], Retain::yes);
        }
        client->subscribe(topics["cursor"], Retain::yes,
                          [&] { client->unsubscribe(topics["cursor"], judge); });
    };
    const auto on_message = [&](const MqttClient::Message& message) {
        if (message.topic == topics["cursor"]) {
            held = parse_retained_cursor(message.payload);
        } else {
            says_online = message.payload == "online";
        }
    };
    client.emplace(
        loop, broker,
        MqttClient::Session{
            .client_id = topics.client_id("/visit"), .on_connected = on_connected, .on_message = on_message});
    client->start();
    loop.run();
    return held;
}

}  // namespace emberline
