#include "core/coding/piece.h"

#include "core/base/bits.h"

namespace emberline {

namespace {

constexpr unsigned stamp_bits = 7;
constexpr unsigned kind_bits = 2;
constexpr unsigned position_bits = 3;
constexpr unsigned length_bits = 8;
static_assert(batch_stamps == 1 << stamp_bits && piece_count(command_bytes_max) < 1 << position_bits);

struct PieceContent {
    Stamp offset = 0;  // in its batch
    ParcelKind kind{};
    std::uint16_t position = 0;  // in its parcel
    bool last = false;
    ByteView bytes;
};

std::optional<PieceContent> read_piece(const Bytes* symbol) {
    if (symbol == nullptr) {
        return std::nullopt;
    }
    BitReader in{*symbol};
    PieceContent content{.offset = static_cast<Stamp>(in.bits(stamp_bits)),
                         .kind = static_cast<ParcelKind>(in.bits(kind_bits)),
                         .position = static_cast<std::uint16_t>(in.bits(position_bits)),
                         .last = in.flag()};
    content.bytes = in.raw(in.flag() ? piece_bytes : in.bits(length_bits));
    const bool sound = in.ok() && content.kind <= ParcelKind::control && !content.bytes.empty();
    return sound ? std::optional{content} : std::nullopt;
}

}  // namespace

std::vector<Piece> split_parcel(const Parcel& parcel) {
    std::vector<Piece> pieces;
    const Column first = PieceName{batch_of(parcel.stamp), parcel.lane, parcel.place}.column();
    for (ByteView rest = parcel.body; !rest.empty();) {
        const ByteView bytes = rest.first(std::min(rest.size(), piece_bytes));
        rest = rest.subspan(bytes.size());
        BitWriter out;
        out.bits(parcel.stamp % batch_stamps, stamp_bits);
        out.bits(static_cast<std::uint64_t>(parcel.kind), kind_bits);
        out.bits(pieces.size(), position_bits);
        out.flag(rest.empty());
        // A short piece has room for its length; a full one needs none.
        out.flag(bytes.size() == piece_bytes);
        out.bits(bytes.size(), bytes.size() == piece_bytes ? 0 : length_bits);
        out.raw(bytes);
        pieces.push_back({first + pieces.size(), std::move(out).take()});
    }
    return pieces;
}

std::optional<Parcel> join_parcel(const Decoder& decoder, Column column) {
    const PieceName name = PieceName::of(column);
    const auto solved = read_piece(decoder.solution(column));
    if (!solved || solved->position > name.place) {
        return std::nullopt;
    }
    Parcel parcel{.lane = name.lane,
                  .stamp = name.batch * batch_stamps + solved->offset,
                  .place = static_cast<std::uint16_t>(name.place - solved->position),
                  .kind = solved->kind};
    for (Column next = column - solved->position;; ++next) {
        const auto piece = read_piece(decoder.solution(next));
        if (!piece || parcel.body.size() + piece->bytes.size() > command_bytes_max) {
            return std::nullopt;
        }
        parcel.body.insert(parcel.body.end(), piece->bytes.begin(), piece->bytes.end());
        if (piece->last) {
            return parcel;
        }
    }
}

}  // namespace emberline
