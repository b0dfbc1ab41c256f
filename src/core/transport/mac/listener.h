#pragma once

#include <array>

#include "core/wire/hello.h"

namespace emberline {

// One listener in the slot game: what it would receive in each slot, with the chooser silent and with it
// sending, and how badly off that leaves it.
class Listener {
public:
    // It hears nothing in `deaf`. If the chooser is not among the links, it is the listener.
    Listener(const Hello& hello, SlotSet deaf, NodeId chooser, float weight, bool steep);

    // The chooser sends in these slots. At first it sends in none.
    void change(SlotSet to);

    [[nodiscard]] float hardship() const;
    // The slots in which the chooser would get through.
    [[nodiscard]] SlotSet open() const { return open_; }
    // The chance that it hears the chooser in some slot, roughly.
    [[nodiscard]] float hears_chooser() const { return std::min(1.F, clean_by_link_[chooser_link_]); }

private:
    struct Outcome {
        std::size_t link = 0;
        float chance = 0;
    };

    void weigh_links(const Hello& hello);
    void count(Outcome outcome, float sign);
    [[nodiscard]] float steep_shortfall(float clean) const;

    std::array<Outcome, cycle_slots> silent_{};
    std::array<Outcome, cycle_slots> sending_{};
    std::array<float, neighbours_max + 1> link_weights_{};
    std::array<float, neighbours_max + 1> link_worths_{};  // of a clean slot
    std::array<float, neighbours_max + 2> clean_by_link_{};
    std::size_t chooser_link_ = neighbours_max + 1;
    SlotSet chosen_ = 0;
    SlotSet open_ = 0;
    SlotSet vacant_ = 0;  // with the chooser silent
    float wanted_;
    float clean_ = 0;
    std::uint64_t suppliers_ = 0;  // of its pocket: a bit for each link
    float pocket_clean_;
    float link_hardship_ = 0;
    float weight_;
    bool steep_;
    bool in_pocket_;
};

}  // namespace emberline
