#include "core/wire/ask.h"

#include "core/wire/ranged.h"

namespace emberline {

namespace {

constexpr unsigned stamp_age_order = 9;

}  // namespace

void write_ask(BitWriter& out, const Origin& origin, const Ask& ask) {
    write_next_hops(out, ask.answerers);
    write_stamp(out, ask.stable, origin.slot, stamp_age_order);
    write_stamp(out, ask.first, epoch_of(origin.slot), 2);
    out.number(ask.solved.size());
    for (const std::uint16_t count : ask.solved) {
        out.number(count);
    }
}

Ask read_ask(BitReader& in, const Origin& origin) {
    Ask ask{.answerers = read_next_hops(in),
            .stable = read_stamp(in, origin.slot, stamp_age_order),
            .first = read_stamp(in, epoch_of(origin.slot), 2)};
    ask.solved.resize(in.number_up_to(ask_epochs_max));
    for (std::uint16_t& count : ask.solved) {
        count = static_cast<std::uint16_t>(in.number_up_to(std::numeric_limits<std::uint16_t>::max()));
    }
    return ask;
}

}  // namespace emberline
