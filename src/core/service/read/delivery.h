// What a reader gets for an index of the log.
#pragma once

#include <variant>

#include "core/entry/proof_check.h"
#include "core/service/read/entry_search.h"

namespace emberline::service {

// How much of a turn a reader may spend to learn where an entry is superseded.
enum class Effort : std::uint8_t {
    none,      // it has no use for that, and the entry reads `may_be_superseded`
    of_batch,  // what the turn has left. It reads many, and the host tells it when to go on
    whole,
};

// Which entries a reader wants.
struct Interest {
    EntryFilter filter;
    bool proves_all =
        true;  // otherwise it is spared the proofs of those that are neither from nor to this node
    bool may_wait = true;  // a while, for an entry's late signature or the repair of its rival
    Effort effort = Effort::whole;
};

// A signature can take a small board longer than its radio waits, so the host runs the check, on any thread.
struct Delivery {
    Entry entry;  // its verdict is not final until settle()
    ProofCheck check;
    Freshness freshness;

    // Runs the check, unless the host has put its Finding in its place.
    [[nodiscard]] Entry settle() && {
        apply_finding(run_check(check), entry);
        return std::move(entry);
    }
};

// The reader must not go past it. A durable write ends each of these but the last.
enum class NotYet : std::uint8_t {
    missing,        // it is not delivered, or the disk has lost it and the node refills it
    lacks_context,  // the rest of its pack, a record of the roster, or a rival that is being refilled
    awaits_proof,   // its late signature
    judging,        // it has many rivals, so ask again once Node::judge_on() says so
};

enum class Filtered : std::uint8_t {
    out,
    cannot_tell,  // EntryFilter::fault() says why
};

using Reading = std::variant<Delivery, NotYet, Filtered>;

// For one who has no use for the verdict.
[[nodiscard]] inline std::optional<Entry> unchecked_entry(Reading reading) {
    auto* const delivery = std::get_if<Delivery>(&reading);
    return delivery != nullptr ? std::optional{std::move(delivery->entry)} : std::nullopt;
}

}  // namespace emberline::service
