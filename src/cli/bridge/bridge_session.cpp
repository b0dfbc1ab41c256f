#include "cli/bridge/bridge_session.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/bridge/broker_visit.h"
#include "cli/operate/node_target.h"
#include "daemon/client/far_clock.h"
#include "daemon/http/url.h"
#include "table/text.h"

namespace emberline {
namespace {

using Retain = MqttClient::Retain;

constexpr std::chrono::seconds save_interval{1};
constexpr int unheard_saves_max = 30;
constexpr int node_silence_saves_max = 10;
constexpr LogIndex entries_per_read = 256;  // and so the most that wait in memory for the broker

// Also for a clean end, which a proxy gives to the answer of a node that has died. The next session's first
// request meets whatever is wrong for good.
[[noreturn]] void end_with(const ApiReply& reply) {
    throw CommandFailure(ExitCode::unreachable, reply.ok() ? "the node's answer has ended" : reply.problem());
}

// A node hangs up on a request that a slow submit keeps the loop from sending. If it has died, the next
// request finds that.
bool is_worth_repeating(const ApiReply& reply) {
    return reply.connected && reply.status == 0;
}

// An entry may wait at the broker for any time, so it says only what stays true.
nlohmann::ordered_json timeless(nlohmann::ordered_json entry) {
    for (const char* const age : {"age_s", "age_max_s", "since_stamp_s"}) {
        if (entry.contains(age)) {
            entry[age] = nullptr;
        }
    }
    entry["catch_up"] = true;
    if (!entry["expires_after_s"].is_null()) {
        entry["expiry"] = entry["expiry"] == "expired" ? "expired" : "unknown";
        entry["expired"] = true;
    }
    return entry;
}

}  // namespace

BridgeSession::BridgeSession(BridgePlan plan, CursorFile& file, ToldAnswers& told,
                             std::function<void(LogIndex)> on_ready)
    : plan_(std::move(plan)),
      file_(file),
      on_ready_(std::move(on_ready)),
      mqtt_(loop_, plan_.broker,
            {.client_id = plan_.topics.client_id("/log"),
             .will_topic = plan_.topics["status"],
             .will = "offline",
             .on_connected = [this](bool /*resumed*/) { on_connected(); },
             .on_message = [this](const MqttClient::Message& message) { on_cursor(message.payload); }}),
      answers_(plan_, mqtt_, told),
      events_(plan_, mqtt_) {
    plan_.node.clock = std::make_shared<FarClock>();
    if (plan_.takes_commands) {
        inbox_.emplace(
            loop_, plan_, file_,
            CommandInbox::Handlers{.on_answer = [this](const Answer& answer) { on_answer(answer); },
                                   .on_drained = [this] { go_online(); },
                                   .on_flooded = [this] { end_after_flood(); }});
    }
}

// The connections are open by now, so they end if the broker restarts after the visit.
void BridgeSession::run() {
    retained_ = visit_broker(plan_.broker, plan_.topics, Visit::look);
    OwnCursor cursor = plan_.cursor;
    cursor.origin = find_origin();
    cursor.taken = choose_start(cursor.origin);
    if (cursor.taken.hash.empty() && cursor.taken.index >= plan_.first_index) {
        // An earlier release saved none. If the node lacks that entry, it may come to have another.
        cursor.taken.hash = hash_at(cursor.taken.index);
        cursor.taken = cursor.taken.hash.empty() ? cursor.origin : cursor.taken;
    }
    if (!retained_) {
        ++cursor.refusals;  // nothing vouches for the commands that the broker holds
    } else if (!file_.cursor() && retained_->mark) {
        // Whatever damaged the file may have crashed the broker too.
        cursor.refusals = retained_->mark->refusals + (file_.is_damaged() ? 1 : 0);
    }
    file_.save(cursor);
    events_.resume_after(retained_ ? retained_->event : "");
    acknowledged_ = cursor.taken;
    published_ = acknowledged_.index;
    from_ = published_ + 1;
    mqtt_.start();
    loop_.run();
}

// With its hash, the node refuses a --from that was meant for another history.
Bookmark BridgeSession::find_origin() const {
    const LogIndex index = plan_.first_index - 1;
    if (const Bookmark& saved = plan_.cursor.origin; saved.index == index && !saved.hash.empty()) {
        return saved;
    }
    return {index, index > 0 ? hash_at(index) : ""};
}

// The earlier of the two cursors, which the node checks as it is read from.
Bookmark BridgeSession::choose_start(const Bookmark& origin) const {
    const Bookmark& own = plan_.cursor.taken;
    if (own.index < plan_.first_index) {
        return own.index == origin.index && own.hash.empty() ? origin : own;
    }
    // A broker with no cursor may have lost every entry.
    if (!retained_ || retained_->taken.index < plan_.first_index) {
        return origin;
    }
    const Bookmark& held = retained_->taken;
    if (held.index <= own.index) {
        return held.index == own.index && held.hash.empty() ? own : held;
    }
    // A broker that has crashed may have gone back to a longer history, which was given up.
    return held.hash.empty() || held.hash == hash_at(held.index) ? own : origin;
}

std::string BridgeSession::hash_at(LogIndex index) const {
    const ApiReply reply = call_node(
        plan_.node,
        {.target = fmt::format("/v1/log?from={}&limit=1&stale", index), .patience = answer_patience});
    const auto entry = nlohmann::json::parse(reply.body, nullptr, false);
    return reply.ok() && entry.is_object() ? entry.value("hash", "") : "";
}

// Nothing tells where the two histories part.
void BridgeSession::start_over() {
    OwnCursor own = file_.cursor().value();
    own.taken = own.origin = {};
    own.has_started_over = true;
    file_.save(own);
    throw CommandFailure(
        ExitCode::unreachable,
        fmt::format("the node has given up the history that was published through index {}, so "
                    "the broker gets its whole log again",
                    acknowledged_.index));
}

void BridgeSession::on_connected() {
    mqtt_.subscribe(plan_.topics["cursor"], Retain::yes);
    if (inbox_) {
        const Mark held = retained_ ? retained_->mark.value_or(Mark{}) : Mark{};
        answers_.start(loop_, held, end_with);
        inbox_->start(held, present_cursor());
    }
    save_cursor();
    read_log();
    if (!inbox_) {
        go_online();
    }
}

// Another mesh's bridge may have begun at the same moment, or after someone cleared the cursor.
void BridgeSession::on_cursor(const std::string& text) {
    const std::optional<RetainedCursor> cursor = parse_retained_cursor(text);
    if (cursor && cursor->mesh == plan_.topics.mesh) {
        unheard_saves_.reset();
    } else if (cursor || !unheard_saves_) {
        throw CommandFailure(ExitCode::unreachable, "someone else has changed " + plan_.topics["cursor"]);
    }
}

void BridgeSession::on_answer(const Answer& answer) {
    if (answer.ticket || answer.is_nodes_refusal) {
        node_silence_saves_ = 0;
    }
    answers_.publish(answer);
}

void BridgeSession::go_online() {
    mqtt_.publish(plan_.topics["status"], "online", Retain::yes, [this] { on_ready_(from_); });
}

// Once the broker has every answer so far.
void BridgeSession::end_after_flood() {
    mqtt_.publish(plan_.topics["status"], "offline", Retain::yes, [] {
        throw CommandFailure(ExitCode::unreachable,
                             "so many commands came at once that the broker may have held some back");
    });
}

void BridgeSession::read_log() {
    if (reading_ || acknowledged_.index < published_) {
        return;
    }
    reading_ = true;
    std::string target = fmt::format("/v1/log?mesh={}&limit={}&follow=true&record=true",
                                     url_encoded(plan_.topics.mesh), entries_per_read);
    // After a go-on, a node that started late takes its own first index only if that is left unsaid.
    if (published_ + 1 != plan_.nodes_first_index || !acknowledged_.hash.empty()) {
        target += fmt::format("&from={}", published_ + 1);
    }
    target += acknowledged_.hash.empty() ? "" : "&after_hash=" + url_encoded(acknowledged_.hash);
    start_call(
        loop_, plan_.node, {.target = target},
        [this, last = published_ + entries_per_read](const ApiReply& reply) {
            reading_ = false;
            if (reply.is_refusal("other_history") || reply.is_refusal("behind_cursor")) {
                start_over();
            }
            if (reply.is_refusal("ambiguous_index")) {
                throw InputError(
                    "--from is past the point of a go-on, where an index may name either side's entry; leave "
                    "it out, and give a new --cursor");
            }
            if (reply.is_refusal("catching_up") || reply.is_refusal("refilling") ||
                is_worth_repeating(reply)) {
                return;  // until the next save. Commands must not wait for the refill
            }
            if (!reply.ok() || published_ < last) {
                end_with(reply);
            }
            read_log();
        },
        [this](std::string_view line) {
            publish_entry(line);
            return true;
        });
}

// A node never skips an entry, and a broker acknowledges in order.
void BridgeSession::publish_entry(std::string_view line) {
    auto entry = nlohmann::ordered_json::parse(line, nullptr, false);
    if (!entry.is_object()) {
        throw CommandFailure(ExitCode::unreachable, "the node's answer was cut short");
    }
    if (entry.value("index", LogIndex{0}) != published_ + 1) {
        throw CommandFailure(ExitCode::unreachable, "the node has started at the present");
    }
    const Bookmark taken{++published_, entry.value("hash", "")};
    mqtt_.in_turn(MqttClient::Backlog::log, [this, taken, text = timeless(std::move(entry)).dump()] {
        mqtt_.publish(plan_.topics["log"], text, Retain::no, [this, taken] {
            acknowledged_ = taken;
            read_log();
        });
    });
}

// A frozen node keeps its connections open, and looks like an idle one. The wait is counted in saves, so that
// the time for which the bridge itself is busy or frozen is not held against the node.
void BridgeSession::watch_node() {
    if (node_silence_saves_++ >= node_silence_saves_max) {
        throw CommandFailure(ExitCode::unreachable, "the node has stopped answering");
    }
    if (std::exchange(is_asking_node_, true)) {
        return;
    }
    start_call(loop_, plan_.node, {.target = "/v1/status"}, [this](const ApiReply& reply) {
        is_asking_node_ = false;
        if (reply.failure.empty()) {
            node_silence_saves_ = 0;
        } else if (!is_worth_repeating(reply)) {
            end_with(reply);
        }
    });
}

// Unless an inbox renews the mark, it stays, for the commands that wait for another bridge.
RetainedCursor BridgeSession::present_cursor() const {
    return {plan_.topics.mesh, acknowledged_, retained_ ? retained_->mark : std::nullopt, events_.taken()};
}

void BridgeSession::save_cursor() {
    if (unheard_saves_ && ++*unheard_saves_ > unheard_saves_max) {
        throw CommandFailure(ExitCode::negative, fmt::format("the broker does not let this client read {}",
                                                             printable(plan_.topics["cursor"])));
    }
    OwnCursor own = file_.cursor().value();
    own.taken = acknowledged_;
    file_.save(own);
    if (inbox_) {
        inbox_->tick(present_cursor(), answers_.retell_from());
    } else if (retained_ != present_cursor()) {
        retained_ = present_cursor();
        // That bridge's session gets cursors in its queue for commands. Only the first shows a refusal.
        if (std::exchange(has_sent_cursor_, true)) {
            mqtt_.retain_unqueued(plan_.topics["cursor"], to_text(*retained_));
        } else {
            mqtt_.publish(plan_.topics["cursor"], to_text(*retained_), Retain::yes);
        }
    }
    timer_.expires_after(save_interval);
    timer_.async_wait([this](boost::system::error_code error) {
        if (!error) {
            watch_node();
            events_.poll(loop_);
            save_cursor();
            read_log();
        }
    });
}

}  // namespace emberline
