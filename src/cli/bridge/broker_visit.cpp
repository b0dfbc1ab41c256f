#include "cli/bridge/broker_visit.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>

#include "core/base/require.h"
#include "table/text.h"

namespace emberline {
namespace {

using Retain = MqttClient::Retain;
using Errand = std::function<void(MqttClient&, const MqttClient::Done& leave)>;

// A broker may give all of a user's connections one id, and then this is the session in which commands wait.
// So a visit neither ends its session nor acknowledges a message, and makes all its requests before the
// first.
void run_errand(const Broker& broker, const Topics& topics, const Errand& errand,
                const std::function<void(const MqttClient::Message&)>& on_message) {
    boost::asio::io_context loop{1};
    std::optional<MqttClient> client;
    client.emplace(loop, broker,
                   MqttClient::Session{.client_id = topics.client_id("/visit"),
                                       .lasts = true,
                                       .on_connected = [] {},
                                       .on_message =
                                           [&](const MqttClient::Message& message) {
                                               client->fall_silent();
                                               on_message(message);
                                           }});
    errand(*client, [&] { loop.stop(); });
    client->start();
    loop.run();
}

}  // namespace

std::optional<RetainedCursor> visit_broker(const Broker& broker, const Topics& topics, Visit purpose) {
    std::optional<RetainedCursor> held;
    bool says_online = false;
    const auto look = [&](MqttClient& client, const MqttClient::Done& leave) {
        if (purpose == Visit::correct_status) {
            client.overhear(topics["status"], Retain::yes);
            client.unsubscribe(topics["status"], {});
        }
        // MQTT has no word for "nothing is retained", so one more request follows. To miss the cursor is
        // safe.
        client.overhear(topics["cursor"], Retain::yes);
        client.unsubscribe(topics["cursor"], leave);
    };
    run_errand(broker, topics, look, [&](const MqttClient::Message& message) {
        if (message.topic == topics["cursor"]) {
            held = parse_retained_cursor(message.payload);
        } else if (message.topic == topics["status"]) {
            says_online = message.payload == "online";
        }
    });
    if (held && held->mesh != topics.mesh) {
        throw InputError(fmt::format(
            "at this broker, {} belongs to mesh {}, and this node is in mesh {}; give another --topic, "
            "or if that mesh has ended, clear the retained message of {}",
            printable(topics.root), printable(held->mesh), topics.mesh, printable(topics["cursor"])));
    }
    if (says_online) {
        const auto correct = [&](MqttClient& client, const MqttClient::Done& leave) {
            client.publish(topics["status"], "offline", Retain::yes, leave);
        };
        run_errand(broker, topics, correct, [](const MqttClient::Message&) {});
    }
    return held;
}

}  // namespace emberline
