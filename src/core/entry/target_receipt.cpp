#include "core/entry/target_receipt.h"

#include "core/base/two_way.h"

namespace emberline {

namespace {
using namespace two_way;

constexpr unsigned delay_order = 5;
constexpr unsigned shared_order = 3;
constexpr unsigned earlier_order = 4;
constexpr unsigned crowd_place_order = 5;

bool has_state(const TargetReceipt& receipt) {
    return receipt.state.shared > 0 || !receipt.state.rest.empty();
}
}  // namespace

// Only plain ASCII is shared, so that the rest is a text by itself.
PackedState pack_state(const DatedState& state, const Entry& entry) {
    if (state.text.empty()) {
        return {};
    }
    const auto is_shared = [](char letter, std::uint8_t byte) {
        return byte < 0x80 && letter == static_cast<char>(byte);
    };
    const auto rest = std::ranges::mismatch(state.text, entry.payload, is_shared).in1;
    const Stamp steps = (state.at - entry.stamp + state_delay_step - 1) / state_delay_step;
    return {
        static_cast<std::uint8_t>(rest - state.text.begin()),
        {rest, state.text.end()},
        static_cast<std::uint32_t>(std::clamp<Stamp>(steps, 0, std::numeric_limits<std::uint32_t>::max()))};
}

std::optional<DatedState> unpack_state(const PackedState& state, const Entry& entry) {
    if (state.shared > entry.payload.size()) {
        return std::nullopt;
    }
    DatedState dated{std::string(entry.payload.begin(), entry.payload.begin() + state.shared) + state.rest,
                     entry.stamp + state.delay * state_delay_step};
    return short_text_fault(dated.text) ? std::nullopt : std::optional{std::move(dated)};
}

bool covers(const TargetReceipt& newer, const TargetReceipt& older) {
    const auto is_told = [&](LogIndex index) { return std::ranges::count(newer.earlier, index) > 0; };
    return newer.place == older.place && newer.installation == older.installation &&
           newer.boot == older.boot &&
           (newer.word == older.word || older.word == TargetReceipt::Word::delivered) && older.is_of_crowd &&
           is_told(older.index) && std::ranges::all_of(older.earlier, is_told);
}

template <typename Io, typename Receipt>
void code_claim(Io& io, Receipt& receipt) {
    number(io, receipt.word, {static_cast<std::uint64_t>(TargetReceipt::Word::event)});
    const std::size_t entries =
        number(io, receipt.is_of_crowd ? receipt.earlier.size() + 1 : 0, {earlier_entries_max + 1});
    set(io, receipt.is_of_crowd, entries > 0);
    LogIndex later = receipt.index;
    items(io, receipt.earlier, entries > 0 ? entries - 1 : 0, [&](auto& index) {
        check(io, later > 0);
        later = set(io, index, later - number(io, later - index, {later, earlier_order, 1}));
    });
    if (flag(io, has_state(receipt))) {
        number(io, receipt.state.shared, {short_text_bytes_max, shared_order});
        text(io, receipt.state.rest);
    }
}
template void code_claim(BitWriter&, const TargetReceipt&);
template void code_claim(BitReader&, TargetReceipt&);

template <typename Io, typename Receipt>
void code_writer(Io& io, Receipt& receipt, std::uint16_t place_min) {
    number(io, receipt.place, {units_max, receipt.is_of_crowd ? crowd_place_order : 0, place_min});
    if (receipt.word == TargetReceipt::Word::event) {
        bits(io, receipt.event, event_id_bits);
    } else {
        bits(io, receipt.installation, installation_nonce_bits);
        bits(io, receipt.boot, boot_tag_bits);
    }
    if (has_state(receipt)) {
        number(io, receipt.state.delay, {.order = delay_order});
    }
}
template void code_writer(BitWriter&, const TargetReceipt&, std::uint16_t);
template void code_writer(BitReader&, TargetReceipt&, std::uint16_t);

}  // namespace emberline
