#include "cli/bridge/broker_visit.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>

#include "core/base/require.h"
#include "table/text.h"

namespace emberline {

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
