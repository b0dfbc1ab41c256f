#pragma once

#include "core/transport/live/watermark_lead.h"

namespace emberline {

// Passes watermarks between ordering and frames: which are news, and which go first when room is short.
class WatermarkSharing {
public:
    explicit WatermarkSharing(OrderFeed& order) : order_(order) {}

    void hear(const Report& report, const WatermarkList& list);
    // What a frame sent now would tell the neighbours, on the scale of an Offer's value.
    [[nodiscard]] float news_value(Stamp newest_message, bool at_neck = false) const {
        return lead_.value(order_.watermarks(), newest_message, at_neck);
    }
    [[nodiscard]] WatermarkList choose(const Origin& origin, const Report& report, CountBase base,
                                       std::size_t room_bits);
    // During collections. A majority that met by chance would be known in one part of the mesh only.
    void withhold_votes(bool withholds) { withholds_votes_ = withholds; }
    void reset();
    WatermarkLead& lead() { return lead_; }

private:
    [[nodiscard]] WatermarkList all_known(const Report& report, CountBase kind) const;

    OrderFeed& order_;
    bool withholds_votes_ = false;
    std::array<Slot, consoles_max> sources_sent_{};
    std::array<Slot, voters_max> held_sent_{};
    WatermarkLead lead_;
};

}  // namespace emberline
