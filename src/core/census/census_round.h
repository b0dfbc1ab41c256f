#pragma once

#include "core/base/random.h"
#include "core/census/census_codec.h"

namespace emberline {

// One node's part in one census: a convergecast that rides on hellos.
//
// The call spreads as every node repeats it once, which gives each a level: its hops from the caller. Then
// the levels speak in turn from the outside in, as in TAG (Madden et al., 2002). Whoever is nearer and hears
// an answer carries it on, as in synopsis diffusion (Nath et al., 2004), and hearing it from there is the
// acknowledgement.
class CensusRound {
public:
    struct Setting {
        CensusCall call;
        Instant called;
        std::size_t nodes = 0;       // in the mesh, roughly
        std::size_t neighbours = 0;  // of this node
    };

    // Level 0 is the caller's.
    CensusRound(Instant now, const Setting& setting, int level, Answers own, Seed seed);

    void hear(Instant now, const CensusRider& rider);
    // Nothing if it has nothing to say yet.
    [[nodiscard]] std::optional<CensusRider> say(Instant now);
    [[nodiscard]] std::optional<Instant> due() const { return due_; }

    [[nodiscard]] const CensusCall& call() const { return call_; }
    // By then the nearest level has had its turn.
    [[nodiscard]] Instant planned_end() const { return turn_of(0); }

private:
    struct Carried {
        std::optional<UnitReport> report;
        int tries = 0;
        bool has_gone_on = false;    // it has been heard from nearer
        std::optional<Instant> due;  // nothing once it need not be said
    };

    void hear_answer(Instant now, const CensusRider& rider, const Answers::value_type& answer, Instant soon);
    [[nodiscard]] Instant turn_of(int level) const;
    [[nodiscard]] Instant soon_after(Instant moment);
    [[nodiscard]] Instant next_try(Instant now);
    void plan();

    CensusCall call_;
    Random random_;
    int depth_;
    Instant inward_;   // when the outermost level speaks
    Duration window_;  // over which neighbours spread what they all have to say
    int level_;
    bool may_come_nearer_ = true;
    std::optional<Instant> call_due_;
    std::map<NodeId, Carried> carried_;
    std::optional<Instant> due_;
};

}  // namespace emberline
