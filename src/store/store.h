// The disk port on a real folder.
#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>

#include "core/port/disk.h"
#include "store/seal_file.h"
#include "store/tail.h"

namespace emberline {

class Database;

// Whether a store makes files of that name.
[[nodiscard]] bool is_store_file(const std::filesystem::path& path);

// It says whose the folder is, without opening the database. Nothing if it is missing or damaged.
[[nodiscard]] std::optional<Seal> read_seal_copy(const std::filesystem::path& folder);

// One thread may write while another reads entries; reads do not wait for a sync.
//
// After a failure, neither SQLite's picture of the files nor the page cache's need match the card. So a write
// that fails restarts the store: it opens the files afresh, and writes all that is recent again before it
// confirms anything. The records are read once, checked against the seal, and kept in memory.
class Store final : public LogReader {
public:
    // For a store beside the node's own, which has waited for the card already and must not wait for this
    // one.
    static constexpr std::optional<std::chrono::milliseconds> no_patience{};

    // Creates the folder if need be, and holds it against other processes. Throws InputError if it is in
    // use, or belongs to another node, mesh or format. A full disk or damaged files do not stop it.
    // A write-protected folder is read as it is, and takes no write until it is opened again.
    // Files that seem damaged are read again and again for as long as `patience`, and twenty times as long
    // if reads fail. A card that still answers none then counts as write-protected.
    Store(const std::filesystem::path& folder, MeshId mesh, NodeId node,
          std::optional<std::chrono::milliseconds> patience = std::chrono::seconds{3});
    ~Store() override;
    Store(const Store&) = delete;
    Store& operator=(const Store&) = delete;

    // Nothing has ever been saved here. A folder's first commit is an empty one, and a kill may follow it.
    [[nodiscard]] bool is_blank() const { return seal_.commits <= 1 && records_.empty() && damage_.empty(); }
    // What was wrong with the folder when it was opened, in words; empty if nothing was.
    [[nodiscard]] const std::string& damage() const { return damage_; }
    // Someone has removed or replaced the files since they were opened. No write succeeds after that.
    [[nodiscard]] bool has_lost_its_files() const;
    // The last write threw. Like recover(), it belongs to the writing thread.
    [[nodiscard]] bool has_failed() const { return has_failed_; }
    // The records as they are now. It belongs to the writing thread.
    [[nodiscard]] Recovered recover() const { return {records_, damage_pending_}; }
    // The same, once. The records under these prefixes grow with the log, so from now on the store
    // keeps only their checksums, and recover() leaves them out. If the card loses one, the next start finds
    // damage.
    [[nodiscard]] Recovered hand_over(std::vector<std::string_view> bulky_prefixes);

    [[nodiscard]] std::optional<Bytes> read_entry(LogIndex index) const override;
    // Returns once the batch is synced. Otherwise it throws std::runtime_error, which names the cause, and
    // the next write must include this one's changes.
    void write(const WriteBatch& batch);

private:
    // How far the files can be trusted. A write first brings them to `settled`.
    enum class Footing : std::uint8_t {
        damaged,    // they need a rebuild, or there are none yet
        replaced,   // a rebuilt file is whole, and has yet to be put in place and opened
        stale,      // they must be opened afresh
        unsettled,  // they are open, and the journal has yet to be written again
        settled,
    };

    void look_at_files();
    void outwait_damage(std::optional<std::chrono::milliseconds> patience);
    void open();
    void close();
    void open_existing();
    void open_for_reading();
    void check_owner(const Seal& seal) const;
    void inspect(Database& database);
    void require_files() const;
    [[nodiscard]] bool is_long() const;
    [[nodiscard]] bool fails_check();
    void attempt(const std::function<void()>& writing);
    void regain_footing();
    void open_for_salvage();
    void require_working_card(bool may_be_full) const;
    void reopen();
    void settle();
    void commit(const WriteBatch& batch);
    [[nodiscard]] bool append(const WriteBatch& batch);  // false if it takes a fold
    void fold(const WriteBatch& batch, const Seal& seal);
    [[nodiscard]] Seal seal_after(const WriteBatch& batch) const;
    void remember(const WriteBatch& batch);
    [[nodiscard]] bool is_bulky(std::string_view key) const;
    void make_replacement();
    void put_replacement_in_place();
    [[nodiscard]] Records all_records() const;
    void copy_sound_rows(Database& to);

    std::filesystem::path folder_;
    File lock_;
    Seal seal_;  // of the last commit, like the records
    Records records_;
    std::map<std::uint64_t, std::uint64_t> checksums_;  // of all records, by their places
    std::vector<std::string_view> bulky_prefixes_;
    std::optional<SealFile> seal_copy_;
    std::string damage_;
    bool damage_pending_ = false;  // no commit has yet saved the node's answer to the damage
    // A long log whose entries are all there is not copied. Its next fold leaves the records' table behind.
    enum class Mending : std::uint8_t {
        by_rebuild,
        may_be_in_place,
        in_place
    } mending_ = Mending::by_rebuild;
    bool write_protected_ = false;
    bool has_failed_ = false;
    Footing footing_ = Footing::damaged;
    mutable std::atomic<bool> read_missed_ = false;
    std::chrono::steady_clock::time_point next_check_;
    std::unique_ptr<Database> writer_;
    // Never held over a write or a sync.
    mutable std::mutex reader_mutex_;
    std::unique_ptr<Database> reader_;  // absent while there is no usable file
    Tail tail_;                         // the writer changes it only under that mutex
    // Those that the connections have open. It is under the reader's mutex too.
    std::map<std::filesystem::path, std::optional<FileId>> open_files_;
};

}  // namespace emberline
