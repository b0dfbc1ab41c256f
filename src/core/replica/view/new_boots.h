#pragma once

#include <map>

#include "core/replica/view/view.h"

namespace emberline::ordering {

// A console that loses its disk at every boot cannot count its own strikes, so those that admit it do.
class NewBoots {
public:
    // Whether too many boots of that console have asked in a row, each with an empty disk.
    [[nodiscard]] bool are_too_many_with(Member console, Stamp mesh_time) {
        std::erase_if(rows_, [&](const auto& row) { return mesh_time > row.second.last + gap_max; });
        Row& row = rows_[console.node];
        if (row.boots == 0 || row.boot != console.boot) {
            row = {console.boot, row.boots + 1, mesh_time};
        }
        return row.boots > boots_max;
    }

private:
    static constexpr std::uint64_t boots_max = 2;
    static constexpr Stamp gap_max = std::chrono::seconds{60} / stamp_tick;

    struct Row {
        BootId boot{};
        std::uint64_t boots = 0;
        Stamp last = 0;
    };

    std::map<NodeId, Row> rows_;
};

}  // namespace emberline::ordering
