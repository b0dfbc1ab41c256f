#include "core/service/console/packer.h"

#include "core/replica/order/view.h"
#include "core/service/command/command_body.h"
#include "core/service/command/command_pack.h"
#include "core/service/command/compression.h"
#include "core/service/command/countermand.h"
#include "core/service/console/tagging.h"

namespace emberline {

namespace {

// Twelve busy consoles then stamp some 15 messages a second, which the channel carries without a queue.
constexpr std::chrono::milliseconds gather_time{900};

// Nagle's algorithm, but only where a wait saves more than it costs: at ten commands a second it would add
// half to their delay. journal/packing.md has the figures.
bool is_worth_gathering(std::span<const Entry> last_message, std::size_t proof_bytes,
                        const StampingRoom& room) {
    constexpr std::size_t outpaced_commands = 3;     // in one message: they come faster than it may stamp
    constexpr std::uint64_t busy_backlog = 24;       // each further message then slows all the others
    constexpr std::chrono::seconds asleep_after{8};  // a rush of messages would choke it as it wakes
    const Entry& last = last_message.back();
    return 2 * (seal(last).body.size() - last.proof.bytes.size()) + proof_bytes < pack_bytes_max &&
           (last_message.size() >= outpaced_commands || room.backlog >= busy_backlog ||
            room.since_ordered > asleep_after);
}

// Every age allows for a stamp's usual lead. A little of that is left for the request's way to this queue.
constexpr Stamp untold_wait_max = ordering::usual_lead_max - 16;

void set_wait(Entry& entry, Duration wait, bool is_whole) {
    const std::int64_t seconds = std::chrono::ceil<std::chrono::seconds>(wait).count();
    entry.waited_s =
        is_whole && seconds < waited_unknown ? static_cast<std::uint8_t>(seconds) : waited_unknown;
    if (entry.waited_s == waited_unknown) {
        entry.long_wait_s =
            static_cast<std::uint32_t>(std::clamp<std::int64_t>(seconds, 0, carried_seconds_max));
    }
}

}  // namespace

Stamp Packer::mesh_time_at(Instant instant) const {
    return mesh_time_.second + (instant - mesh_time_.first) / stamp_tick;
}

// Its stamp has that `lead` over mesh time as it leaves. Every byte counts, so it leaves out what a reader
// assumes anyway.
void Packer::date(Entry& entry, const BookedCommand& command, Instant leaves, Stamp lead) const {
    const Submission& submission = command.submission;
    // If doubt alone could expire a "close" on its way, it tells no wait, and reads neither live nor expired.
    bool may_have_expired = false;
    if (const std::optional<Instant> expiry = line_.expiry_of(command); expiry && submission.expiry_travels) {
        const Duration most = pace_.real(std::max(*expiry - leaves, Duration{}));
        const Duration least = most - (submission.doubtful_wait - expiring_doubt(submission));
        may_have_expired = least < std::min<Duration>(most - std::chrono::seconds{1}, expiry_default);
        entry.expires_after_s =
            std::chrono::floor<std::chrono::seconds>(may_have_expired ? most : std::max(least, Duration{}))
                .count();
    }
    // All of mesh time would tell its readers nothing.
    const bool is_undated_broadcast = !command.submitted && command.came_at.value_or(0) == 0 && !entry.zone &&
                                      entry.targets.empty() && !entry.expires_after_s;
    if (submission.has_unknown_wait || may_have_expired || is_undated_broadcast) {
        entry.waited_s = waited_unknown;
    } else if (!command.submitted) {
        set_wait(entry, pace_.real((mesh_time_at(leaves) - command.came_at.value_or(0)) * stamp_tick), false);
    } else if (const Duration wait = leaves - *command.submitted;
               !submission.targets.empty() || submission.waited + submission.doubtful_wait > Duration{} ||
               wait / stamp_tick + lead > untold_wait_max) {
        // Readers take the wait to lie within its last second, so that much doubt is free.
        const Duration least = pace_.real(wait) + submission.waited;
        const Duration most = least + submission.doubtful_wait;
        set_wait(entry, most,
                 std::chrono::ceil<std::chrono::seconds>(most) - least <= std::chrono::seconds{1});
    }
    // A slowed radio makes even the usual lead many seconds long.
    if (lead > ordering::usual_lead_max || (pace_.is_slowed() && !submission.targets.empty())) {
        entry.lead = static_cast<std::uint32_t>(std::min<Stamp>(lead, carried_lead_max));
    }
}

// A tag is cut short only where its last bits would cost a frame.
void Packer::fit_tag(Entry& entry, bool is_signed) const {
    const std::optional<TryTag> tag = try_tag_of(entry);
    if (!tag || entry.payload.size() < short_tag_payload_bytes_min) {
        return;
    }
    auto fits_with = [&, alone = entry](const TryTag& trial) mutable {
        alone.retry_tag = packed(trial);
        prover_.choose_proofs({&alone, 1}, is_signed);
        return seal(alone).body.size() <= fragment_bytes;
    };
    if (!fits_with(*tag) && fits_with(shortened(*tag))) {
        entry.retry_tag = packed(shortened(*tag));
    }
}

bool Packer::add(std::vector<Entry>& message, Entry entry, const BookedCommand& command, Instant leaves,
                 Stamp stamp) const {
    date(entry, command, leaves, std::max<Stamp>(stamp - mesh_time_at(leaves), 0));
    // Units that such an entry does not name must know whether it counts.
    // An older urgent entry may yield to a retry, since the console that made it has another try.
    const bool may_be_yielded_to = command.submission.urgent && !command.submission.targets.empty() &&
                                   !is_first_try(command) && is_uuid(command.submission.retry_key);
    const bool is_signed = command.submission.demands_proof || may_be_yielded_to ||
                           !entry.overtaken.empty() || try_tag_of(entry).value_or(TryTag{}).is_remainder ||
                           is_lone_countermand(entry.payload);
    // In this order, since only payloads of certain lengths are looked for under a short tag.
    fit_tag(entry, is_signed);
    compress(entry, prover_.config().dictionary);
    std::vector<Entry> longer = message;
    longer.push_back(std::move(entry));
    prover_.choose_proofs(longer, is_signed);
    if (!message.empty() && seal_message(longer).body.size() > pack_bytes_max) {
        return false;
    }
    message = std::move(longer);
    return true;
}

Draft Packer::finish(Instant now, std::vector<Entry> message, Stamp stamp, const StampingRoom& room) {
    if (is_worth_gathering(message, prover_.pack_proof_bytes(), room)) {
        gather_until_ = now + gather_time;
        stop_gathering_if_full(now);
    }
    return prover_.prove(message, stamp);
}

// A pack is full once another command like its last would not fit. An urgent one never waits. Nor does a
// dated "open", which its sender's urgent "close" at another console would pass meanwhile.
void Packer::stop_gathering_if_full(Instant now) {
    std::size_t bytes = prover_.pack_proof_bytes();
    for (auto next = line_.begin(); next != line_.end() && gather_until_; ++next) {
        const BookedCommand& command = **next;
        Entry entry = entry_of(command);
        date(entry, command, now, 0);
        entry.retry_tag = has_key(command) ? std::optional{packed({.is_checked = true})} : std::nullopt;
        compress(entry, prover_.config().dictionary);
        const std::size_t share = seal(entry).body.size() + 1;
        bytes += share;
        if (command.submission.urgent ||
            (command.submission.key_date && command.submission.ends_protection) ||
            bytes + share >= pack_bytes_max) {
            gather_until_.reset();
        }
    }
}

}  // namespace emberline
