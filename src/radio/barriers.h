#pragma once

#include "radio/station.h"
#include "scenario/scenario.h"

namespace emberline {

// The faults that keep frames from arriving: partitions, jams and mutes. Times must not go back.
class Barriers {
public:
    // `scenario` must outlive this.
    explicit Barriers(const Scenario& scenario);

    void add(Fault fault);  // other kinds of fault are ignored
    void heal(TrueTime now);
    // Brings blocks() up to date. False if nothing is blocked at all.
    bool update(TrueTime now);

    [[nodiscard]] bool blocks(Station from, Station to) const {
        return stations_[from].muted || stations_[to].jammed || stations_[from].side != stations_[to].side;
    }

private:
    struct Standing {
        std::uint32_t side = 0;  // the same for two stations that no partition separates
        bool jammed = false;
        bool muted = false;
    };

    void apply(const Fault& fault);

    const Scenario& scenario_;
    std::vector<Fault> faults_;  // in force or still to come
    std::vector<Standing> stations_;
    std::uint32_t last_side_ = 0;
    bool any_ = false;
    TrueTime next_change_ = TrueTime::min();
};

}  // namespace emberline
