#pragma once

#include "core/wire/mark_list.h"

namespace emberline {

// How far this node's marks are ahead of those that its neighbours are likely to have. A frame carries
// marks fastest if it leaves just after they have leapt, and before others have passed the leap on.
class MarkLead {
public:
    void hear(const Report& report, const MarkList& list);
    void expect_mine_heard(const Report& report, const MarkList& list);
    // On the scale of an Offer's value. Marks past the newest parcel tell nothing.
    [[nodiscard]] float value(const Marks& marks, Stamp newest_parcel) const;

private:
    // Where one mark stands among the neighbours, on average.
    class Around {
    public:
        void raise(Stamp told, float share);
        [[nodiscard]] float lead_of(Stamp mine, Stamp newest_parcel) const;

    private:
        Stamp newest_ = 0;
        float lag_ = 0;  // behind that, in slots
    };

    void raise(const Report& report, const MarkList& list, float share);

    std::array<Around, consoles_max> clocks_{};
    std::array<Around, voters_max> held_{};
    Around holding_;
    Around frontier_;
};

}  // namespace emberline
