#include "cli/bridge/command_inbox.h"

#include "cli/bridge/boot_clock.h"
#include "core/base/require.h"

namespace emberline {
namespace {

using Retain = MqttClient::Retain;

constexpr int mark_patience_ticks = 5;  // a broker drops what its queue has no room for
// With 1,000 packets unsent, by default, Mosquitto leaves messages out, and sends them at the next
// connection.
constexpr std::uint64_t between_marks_max = 500;

}  // namespace

void CommandInbox::start(const Mark& held, const Bookmark& published) {
    mark_ = {.boot = this_boot(), .refusals = held.refusals, .retell_from = held.retell_from};
    published_ = published;
    is_suspect_ = held.refusals != file_.cursor().value().refusals;
    mqtt_.publish(plan_.topics["clock"], clock_reading(), Retain::yes);  // only this one shows a refusal
    mqtt_.subscribe(plan_.topics["commands"], Retain::no);
    send_mark();
}

void CommandInbox::take_command(const MqttClient::Message& message) {
    ++taken_;
    silent_ticks_ = 0;
    const Provenance provenance{
        .is_backlog = is_backlog(), .is_suspect = is_suspect_, .is_retained = message.retained};
    const Answer answer = submit_message(plan_.node, message.payload, provenance);
    if (answer.is_nodes_refusal) {
        // Until the broker has a mark with the new count, it may bring this message again.
        if (OwnCursor own = file_.cursor().value(); own.refusals == mark_.refusals) {
            ++own.refusals;
            file_.save(own);
        }
        mark_refusals();
    }
    handlers_.on_answer(answer);
}

void CommandInbox::tick(const Bookmark& published, Ticket retell_from) {
    published_ = published;
    mark_.retell_from = retell_from;
    mqtt_.retain_unqueued(plan_.topics["clock"], clock_reading());
    const bool is_lost = !on_their_way_.empty() && ++silent_ticks_ >= mark_patience_ticks;
    if (is_lost && notice_flood()) {
        return;
    }
    if (is_lost || taken_ != last_.taken || published != last_.cursor.taken ||
        retell_from != last_.cursor.mark.value().retell_from) {
        send_mark();
    }
}

// It follows the acknowledgements of all commands so far, so a broker that has it no longer has them.
void CommandInbox::send_mark() {
    silent_ticks_ = 0;
    mark_.sent_ms = boot_time_ms();
    if (!is_suspect_) {
        mark_.refusals = file_.cursor().value().refusals;
    }
    last_ = on_their_way_.emplace_back(SentMark{{plan_.topics.mesh, published_, mark_}, taken_});
    mqtt_.publish(plan_.topics["cursor"], to_text(last_.cursor), Retain::yes);
}

// At once: if the session ended first, the next would take the broker for one that has crashed.
void CommandInbox::mark_refusals() {
    if (!is_suspect_ && mark_.refusals != file_.cursor().value().refusals) {
        send_mark();
    }
}

void CommandInbox::take_mark(const std::optional<RetainedCursor>& cursor) {
    const auto found = std::ranges::find(on_their_way_, cursor, &SentMark::cursor);
    if (found == on_their_way_.end() || notice_flood()) {
        return;
    }
    taken_at_drain_ = found->taken;
    heard_ = WallTime{std::chrono::milliseconds{found->cursor.mark.value().sent_ms}};
    on_their_way_.erase(on_their_way_.begin(), std::next(found));
    is_suspect_ = false;
    mark_refusals();
    if (const auto on_drained = std::exchange(handlers_.on_drained, {})) {
        on_drained();
    }
}

bool CommandInbox::notice_flood() {
    if (taken_ - taken_at_drain_ <= between_marks_max) {
        return false;
    }
    if (const auto on_flooded = std::exchange(handlers_.on_flooded, {})) {
        on_flooded();
    }
    return true;
}

void CommandInbox::take_clock(const std::string& reading) {
    try {
        heard_ = heard_ ? std::max(heard_, time_of_reading(reading)) : heard_;
    } catch (const InputError&) {
        return;  // someone else's message
    }
}

// A bridge or a broker that was frozen has a backlog too, on the same connection.
bool CommandInbox::is_backlog() const {
    return !heard_ || WallClock::now() - *heard_ > expiry_default;
}

}  // namespace emberline
