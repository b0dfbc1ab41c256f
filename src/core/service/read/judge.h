#pragma once

#include <functional>

#include "core/service/command/standings.h"
#include "core/service/proof/verifier.h"
#include "core/service/read/delivery.h"
#include "core/service/read/known_past.h"
#include "core/service/read/proof_wait.h"
#include "core/service/roster/installation.h"
#include "core/service/roster/node_roster.h"

namespace emberline::service {

// The only judge of an entry's targets, verdict, age and proof, for the daemon, the simulator and exports.
class Judge {
public:
    struct Sources {
        const NodeConfig& config;
        Log& log;
        const NodeRoster& roster;
        const Verifier& verifier;
        const Installation& installation;
        // Empty at a stopped node. That has no time, and says `unknown` where a running one would wait.
        std::function<Freshness(Instant, const Entry&)> gauge_age;
        const ProofWait* proof_wait = nullptr;  // likewise
        const std::optional<Instant>* refill_stood_since = nullptr;
    };

    explicit Judge(Sources sources)
        : from_(std::move(sources)),
          past_(from_.config, from_.log, from_.roster),
          standings_(past_, from_.config.caps.judging_work) {}

    [[nodiscard]] Reading read(Instant now, LogIndex index, const Interest& interest = {}) const;

    // Steps of that, for one who has the entry already. The first fills in where it is superseded, and makes
    // its verdict `unknown` if it cannot tell that of the unit. The entry may be past a gap, and what is then
    // unknown may be known once the gap is filled. It gives false if that takes more turns.
    bool judge_standing(Entry& entry, NodeId unit, Effort effort = Effort::whole) const;
    [[nodiscard]] Freshness freshness(Instant now, const Entry& entry) const;
    [[nodiscard]] std::optional<ProofCheck> proof_check(const Entry& entry) const;
    [[nodiscard]] Standings& standings() const { return standings_; }

private:
    [[nodiscard]] bool is_running() const { return static_cast<bool>(from_.gauge_age); }
    [[nodiscard]] bool lacks_pack_for_good(Instant now, const Entry& entry) const;
    [[nodiscard]] bool may_await_refill(const Entry& entry) const;

    Sources from_;
    KnownPast past_;
    mutable Standings standings_;
};

}  // namespace emberline::service
