#include "cli/bridge/bridge_session.h"

#include <fmt/format.h>

#include "cli/bridge/command_message.h"
#include "cli/operate/node_target.h"
#include "core/console/command.h"
#include "daemon/http/url.h"

namespace emberline {
namespace {

using Retain = MqttClient::Retain;

constexpr std::chrono::seconds save_interval{1};
constexpr LogIndex entries_per_read = 256;     // and so the most that wait in memory for the broker
constexpr std::size_t unanswered_max = 16384;  // MQTT numbers them in 16 bits

}  // namespace

BridgeSession::BridgeSession(BridgePlan plan, CursorFile& file, std::function<void(const Cursor&)> on_ready)
    : plan_(std::move(plan)),
      file_(file),
      on_ready_(std::move(on_ready)),
      cursor_(plan_.cursor),
      mqtt_(loop_, plan_.broker, mqtt_session()) {}

MqttClient::Session BridgeSession::mqtt_session() {
    return {.client_id = fmt::format("{}/{}", plan_.topic, cursor_.mesh),
            .lasts = plan_.takes_commands,
            .will_topic = topic("status"),
            .will = "offline",
            .on_connected = std::bind_front(&BridgeSession::on_connected, this),
            .on_message = std::bind_front(&BridgeSession::on_message, this)};
}

std::string BridgeSession::topic(std::string_view name) const {
    return fmt::format("{}/{}", plan_.topic, name);
}

void BridgeSession::on_connected() {
    mqtt_.fetch_retained(topic("cursor"), [this] {
        if (plan_.takes_commands) {
            mqtt_.subscribe(topic("commands"), [this] { save_cursor_once_drained(); });
        } else {
            save_cursor_once_drained();
        }
    });
}

void BridgeSession::on_message(const std::string& from, const std::string& payload) {
    if (from == topic("commands") && plan_.takes_commands) {
        // MQTT does not say when a message was published, but it was after the broker last held none.
        using Wait = std::chrono::milliseconds;
        const Wait waited = std::min<Wait>(file_.age().value_or(expiry_max), expiry_max);
        took_command_ = true;
        publish_answer(submit_message(plan_.node, payload, waited));
    } else if (const std::optional<Cursor> held = parse_cursor(payload);
               from == topic("cursor") && held && held->mesh == cursor_.mesh) {
        // A broker that crashes goes back to its last save, and loses entries that it had acknowledged.
        // Its copy of the cursor goes back with them.
        cursor_.index = std::min(cursor_.index, std::max(held->index, plan_.first_index - 1));
    }
}

void BridgeSession::begin() {
    published_ = cursor_.index;
    read_log();
    if (plan_.takes_commands) {
        start_call(
            loop_, plan_.node, {.target = "/v1/commands?follow=true"},
            [](const ApiReply& reply) { fail_with(reply); },
            [this](std::string_view line) {
                publish_answer(line);
                return true;
            });
    }
    mqtt_.publish(topic("status"), "online", Retain::yes, [this, from = cursor_] { on_ready_(from); });
}

void BridgeSession::read_log() {
    if (reading_ || cursor_.index < published_) {
        return;
    }
    reading_ = true;
    const std::string target = fmt::format("/v1/log?mesh={}&from={}&limit={}&follow=true&record=true",
                                           url_encoded(cursor_.mesh), published_ + 1, entries_per_read);
    start_call(
        loop_, plan_.node, {.target = target},
        [this](const ApiReply& reply) {
            if (!reply.ok()) {
                fail_with(reply);
            }
            reading_ = false;
            read_log();
        },
        [this](std::string_view line) {
            publish_entry(line);
            return true;
        });
}

// A node never skips an entry, and a broker acknowledges in order.
void BridgeSession::publish_entry(std::string_view line) {
    mqtt_.publish(topic("log"), line, Retain::no, [this, index = ++published_] {
        cursor_.index = index;
        read_log();
    });
}

void BridgeSession::publish_answer(std::string_view line) {
    if (mqtt_.unanswered() >= unanswered_max) {
        throw CommandFailure(ExitCode::unreachable, "the broker does not keep up");
    }
    mqtt_.publish(topic("answers"), line.substr(0, line.find('\n')), Retain::no);
}

// The broker sends a few messages at a time, and more as they are acknowledged. So it held none if it answers
// a request with none in between. This request changes nothing, and no subscriber sees it.
void BridgeSession::save_cursor_once_drained() {
    took_command_ = false;
    mqtt_.unsubscribe(topic("cursor"), [this, asked = CursorFile::Clock::now()] {
        took_command_ ? save_cursor_once_drained() : save_cursor(asked);
    });
}

void BridgeSession::save_cursor(CursorFile::Clock::time_point drained) {
    file_.save(cursor_, drained);
    const std::optional<Cursor> before = std::exchange(retained_, cursor_);
    if (before != cursor_) {
        mqtt_.publish(topic("cursor"), to_text(cursor_), Retain::yes);
    }
    if (!before) {
        begin();
    }
    timer_.expires_after(save_interval);
    timer_.async_wait([this](boost::system::error_code error) {
        if (!error) {
            save_cursor_once_drained();
        }
    });
}

}  // namespace emberline
