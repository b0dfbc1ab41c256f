#pragma once

#include "core/wire/watermark_list.h"
#include "core/probe.h"

namespace emberline {

// How far this node's watermarks are ahead of those that its neighbours are likely to have. A frame carries
// watermarks fastest if it leaves just after they have leapt, and before others have passed the leap on.
class WatermarkLead {
public:
    void hear(const Report& report, const WatermarkList& list);
    void expect_mine_heard(const Report& report, const WatermarkList& list);
    // On the scale of an Offer's value. Watermarks past the newest message tell nothing.
    [[nodiscard]] float value(const Watermarks& watermarks, Stamp newest_message, bool at_neck = false) const;

    SourceIndex own = 99; float inward = 0; bool core = true; Slot slot = 0;
    float weight_clock(SourceIndex i) const { return i == own ? K(WOWN,1) : core ? K(WC,1) : clocks_[i].flow > K(FMIN,0) ? K(WI,1) : K(WO,1); }
    float weight_held(VoterIndex i) const { return core ? K(WV,1) : held_[i].flow > K(FMIN,0) ? K(WV,1) : K(WO,1); }
    [[nodiscard]] float of_clock(SourceIndex index, Stamp mine) const { return index == own ? 1e4F : weight_clock(index) * clocks_[index].lead_of(mine); }
    [[nodiscard]] float of_held(VoterIndex index, Stamp mine) const { return weight_held(index) * held_[index].lead_of(mine); }

private:
    // Where one watermark stands among the neighbours, on average.
    class Around {
    public:
        void raise(Stamp told, float share, float inward = 0); float flow = 0.3F;
        [[nodiscard]] float lead_of(Stamp mine) const;
        [[nodiscard]] float useful_lead_of(Stamp mine, Stamp newest_message, bool at_neck) const;

    private:
        Stamp newest_ = 0;
        float lag_ = 0;  // behind that, in slots
    };

    void raise(const Report& report, const WatermarkList& list, float share);

    std::array<Around, consoles_max> clocks_{};
    std::array<Around, voters_max> held_{};
    Around holding_;
    Around commit_point_;
};

}  // namespace emberline
