/* The credentials are at 0xbf000, and the store fills the last 256 KiB. */
MEMORY
{
  FLASH : ORIGIN = 0x00000000, LENGTH = 0xbf000
  RAM   : ORIGIN = 0x20000000, LENGTH = 256K
}
