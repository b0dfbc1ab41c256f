#pragma once

#include <functional>

#include "core/port/disk.h"
#include "store/seal.h"
#include "store/sqlite.h"

namespace emberline {

[[nodiscard]] std::uint64_t place_of_record(std::string_view key);
[[nodiscard]] std::uint64_t record_checksum(std::string_view key, ByteView value);

// The tables of records and entries, and the row of the tail. Reads give nothing for what is absent or
// damaged. Other failures throw SqliteError.
class Database {
public:
    explicit Database(const std::filesystem::path& file,
                      Connection::Access access = Connection::Access::shared);
    // Makes a whole database in `file` from what `fill` puts there, and syncs it.
    static void create(const std::filesystem::path& file, const std::function<void(Database&)>& fill);

    [[nodiscard]] std::optional<Seal> read_seal();
    [[nodiscard]] std::optional<Bytes> read_entry(LogIndex index);
    // Every sound record that can be reached. `damaged` says that it met others, or could not go on.
    [[nodiscard]] Recovered read_records();
    [[nodiscard]] Bytes read_tail();
    // The last index with a sound entry, or `known` if none is later. It looks past damaged pages.
    [[nodiscard]] LogIndex highest_index(LogIndex known);

    // Checksums do not cover SQLite's own structure, where a key out of order hides rows written later.
    enum class Extent : std::uint8_t { records, tail, whole_file };
    [[nodiscard]] bool is_well_formed(Extent extent);

    // Writes all that the write-ahead log holds into the database, syncs that, and empties the log.
    void empty_journal();
    // Likewise if the log has grown long, but the next commit overwrites it, which spares the flash.
    // That takes three more syncs, so a hurried write puts up with a much longer log.
    void recycle_long_journal(bool is_hurried);
    // Closing it will then write and remove nothing.
    void abandon() noexcept { connection_.abandon(); }

    struct Detours {
        // Entries become strays, which have a table of their own, and a damaged tail is left behind.
        bool avoids_damage = false;
        bool renews_records = false;  // their table is left behind, and the changes are all of them
    };
    // These two make their changes whole or not at all, and return once they are synced. The first makes the
    // tail void.
    void fold(const WriteBatch& changes, const Seal& seal, Detours detours);
    void append(std::size_t offset, ByteView frame);
    // A journal must begin with a fold.
    [[nodiscard]] bool may_append() const { return journal_pages_ > 0; }

    void put_seal(const Seal& seal);
    void put_record(std::string_view key, ByteView value);
    void put_entry(LogIndex index, ByteView entry);

private:
    void checkpoint(std::string_view statement);
    void commit(Connection& connection, const std::function<void()>& changes);
    void leave_behind(std::string_view table);
    void renew_tail();
    void put_row(std::string_view key, ByteView stored);

    std::filesystem::path file_;
    int journal_pages_ = 0;  // 0 until this has made a commit to the present journal
    Connection connection_;
    std::optional<Connection> appender_;
};

}  // namespace emberline
